# A string type with only `UnmarshalText` was not decoded by it

- **Found by** an independent test of functions and deploys.
- **Symptom.** A mutation and an import both stored an invalid state.
- **Cause.** The codec assigned a string to any type of string kind, unless the type had one of three other methods.
- **Fix.** Arguments, checks and reads call the decoder. A key or index field must decode to itself, or an index query would miss its row. A
  stored text that the decoder refuses is still read as it is, because earlier releases stored and read such rows.
- **Cost.** Reading such a field goes through the JSON library.
- **Tests.** `TestTextDecoderChecksAndReadsRows`, `TestKeyFieldMustDecodeToItself`.
