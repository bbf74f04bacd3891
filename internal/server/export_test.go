package server

import "github.com/readset/readset/internal/server/gateway"

// MeasureDelays returns what the server reports to its gateway.
func (s *Server) MeasureDelays() gateway.Delays { return s.measureDelays() }
