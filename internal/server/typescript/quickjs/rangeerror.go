package quickjs

import (
	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// NewRangeError returns the exception that a HostFunction throws for an argument out of range. The engine
// cuts the message at 255 bytes.
func (vm *VM) NewRangeError(message string) *Exception {
	const listBytes = 16
	list := vm.tls.Alloc(listBytes)
	defer vm.tls.Free(listBytes)
	engine.XJS_ThrowRangeError(vm.tls, vm.context, vm.newCString("%s"), libc.VaList(list, vm.newCString(message)))
	return vm.takeException()
}
