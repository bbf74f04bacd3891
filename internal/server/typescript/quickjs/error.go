package quickjs

import (
	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// NewRangeError returns the exception that a HostFunction throws for an argument out of range.
func (vm *VM) NewRangeError(message string) *Exception {
	vm.throwError(engine.EJS_RANGE_ERROR, message)
	return vm.takeException()
}

// throwError makes a built-in error the pending exception. The engine cuts message at 255 bytes.
func (vm *VM) throwError(class engine.TJSErrorEnum, message string) engine.TJSValue {
	const listBytes = 16
	list := vm.tls.Alloc(listBytes)
	defer vm.tls.Free(listBytes)
	return throwFormattedError(vm.tls, vm.context, class, vm.newCString("%s"), libc.VaList(list, vm.newCString(message)))
}
