# Some key rotations of a provider were not followed

- **Found by** an independent test of identity.
- **Symptom.** Valid tokens got `unauthenticated` for up to 5 minutes after a rotation if they named no key or the new key had the old `kid`, and until a restart if the provider had moved its keys.
- **Cause.** Only an unknown `kid` caused an early fetch, and the discovery ran once.
- **Fix.** A token that no key verifies counts as one with an unknown key. All keys with its `kid` are tried. Each fetch repeats the discovery, and uses the last URL if that fails.
- **Cost.** One more request per fetch. A token with a wrong signature is refused only after a fetch, up to 2 s later, and with `unavailable` while the provider is down.
- **Tests.** `TestRotationIsFollowedForTokensWithoutAKeyID`, `TestRotationThatKeepsTheKeyIDIsFollowed`, `TestKeysThatShareAnIDAreAllValid`, `TestDiscoveryFollowsAMovedKeySet`.
