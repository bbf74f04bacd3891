package typescript

import (
	"crypto/x509"
	"errors"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// fetchFailure is the cause of the TypeError of a fetch. Code is that of Node.js, by which libraries decide to retry, or empty.
type fetchFailure struct {
	Message string `json:"message"`
	Code    string `json:"code,omitempty"`
}

func describeFetchFailure(err error) *fetchFailure {
	failure := &fetchFailure{Message: err.Error()}
	errno, isErrno := errors.AsType[syscall.Errno](err)
	lookupError, isLookupError := errors.AsType[*net.DNSError](err)
	networkError, isNetworkError := errors.AsType[net.Error](err)
	certificateError, isCertificateError := errors.AsType[x509.CertificateInvalidError](err)
	switch {
	case isLookupError && lookupError.IsNotFound:
		failure.Code = "ENOTFOUND"
	case isLookupError:
		failure.Code = "EAI_AGAIN"
	case isErrno:
		failure.Code = unix.ErrnoName(errno)
	case isNetworkError && networkError.Timeout():
		failure.Code = "ETIMEDOUT"
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		failure.Code = "UND_ERR_SOCKET"
	case isCertificateError && certificateError.Reason == x509.Expired:
		failure.Code = "CERT_HAS_EXPIRED"
	}
	return failure
}
