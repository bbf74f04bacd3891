// Package process holds the operating system settings with which a node's process runs faster. None
// changes what the node does, so one that the system refuses is ignored. journal/process-settings.md has
// the measurements.
package process
