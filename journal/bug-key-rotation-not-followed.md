# Some key rotations of a provider were not followed

- **Found by** an independent test of identity.
- **Symptom.** Valid tokens got `unauthenticated` for up to 5 minutes after a rotation if they named no key, and until a restart if the provider had moved its keys.
- **Cause.** Only an unknown `kid` caused an early fetch, and the discovery ran once.
- **Fix.** A token that names no key and fits none counts as one with an unknown key. Each fetch repeats the discovery, and uses the last URL if that fails.
- **Cost.** One more request per fetch. A token without `kid` is verified twice.
- **Tests.** `TestRotationIsFollowedForTokensWithoutAKeyID`, `TestDiscoveryFollowsAMovedKeySet`.
