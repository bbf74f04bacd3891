# A patch with a class instance wrote nothing

- **Found by** an independent test of retries and writes.
- **Symptom.** `patch` with an object whose fields are getters of its class was acknowledged, and changed nothing.
- **Cause.** Only own enumerable properties were copied.
- **Fix.** Inherited getters and values with the name of a field are written. A row, patch or nested object that has only inherited content
  and would be stored empty is an error.
- **Rejected.** Refusing every class with a getter: derived getters beside own fields are common and harmless.
- **Test.** `TestWriteReadsInheritedFieldsOrFails`.
