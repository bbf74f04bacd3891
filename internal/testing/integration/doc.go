// Package integration holds the tests that run the storage tier and the command line with real
// processes, sockets and disks.
package integration
