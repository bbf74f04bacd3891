# Providers' keys were dropped for their metadata

- **Symptom:** Tokens signed with a key whose `x5t` is the Base64 of a hexadecimal thumbprint got `unauthenticated`, while another key kept `/readyz` at 200. So did tokens with `client_id` and no `aud`.
- **Cause:** The library validates every field of a key, and accepts keys that verify nothing, such as X25519. The parser required `aud`.
- **Fix:** Only the fields that decide a signature are read. A key counts for readiness only if it has an algorithm, and a refusal says why the token's key is unusable. `client_id` or `azp` stands in for a missing `aud`, never for another.
- **Tests:** key_test.go. Its keys and tokens are generated in the providers' shapes; no real provider was called.
