package protocol

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/gobwas/ws"
)

// lastRegisteredStatus is the last code that IANA has added to the 1000 to 1011 of RFC 6455.
const lastRegisteredStatus = 1014

// CloseError reports a valid close frame. It is an ErrClosedByPeer.
type CloseError struct {
	Status ws.StatusCode // 0 if the frame has none
	Reason string
}

func (e *CloseError) Error() string {
	return fmt.Sprintf("%v, with code %d and reason %q", ErrClosedByPeer, e.Status, e.Reason)
}

func (e *CloseError) Unwrap() error { return ErrClosedByPeer }

// parseClosePayload returns a *CloseError, or a ws.ProtocolError.
func parseClosePayload(payload []byte) error {
	status, reason := ws.ParseCloseFrameData(payload)
	switch {
	case len(payload) == 0:
	case !utf8.ValidString(reason):
		return ws.ErrProtocolInvalidUTF8
	case status > ws.StatusRangePrivate.Max:
		return ws.ErrProtocolStatusCodeUnknown
	case status <= ws.StatusInternalServerError || status > lastRegisteredStatus:
		if err := ws.CheckCloseFrameData(status, reason); err != nil {
			return err
		}
	}
	return &CloseError{status, reason}
}

// GetCloseStatus returns the code of RFC 6455 that answers an error of a LineReader, or false if the
// error is that of its source or its handler.
func GetCloseStatus(err error) (status ws.StatusCode, ok bool) {
	if closed, isClosed := errors.AsType[*CloseError](err); isClosed {
		return closed.Status, true
	}
	_, isViolation := errors.AsType[ws.ProtocolError](err)
	switch {
	case errors.Is(err, ErrMessageTooLarge):
		return ws.StatusMessageTooBig, true
	case errors.Is(err, ws.ErrProtocolInvalidUTF8):
		return ws.StatusInvalidFramePayloadData, true
	case isViolation || errors.Is(err, ws.ErrHeaderLengthMSB):
		return ws.StatusProtocolError, true
	}
	return 0, false
}

// NewCloseFrame returns an unmasked close frame, which is empty if status is 0.
func NewCloseFrame(status ws.StatusCode, reason string) ws.Frame {
	if status == 0 {
		return ws.NewCloseFrame(nil)
	}
	return ws.NewCloseFrame(ws.NewCloseFrameBody(status, reason))
}
