# `NODE_ENV` was `development` in production

**Found by** a review of what the manual admitted. Libraries ran in their development mode, and so did any branch of an app that relaxes a check for development.

**Cause.** The bundler replaces `process.env.NODE_ENV` by a constant, since libraries read it in top-level code, and that constant was the bundler's default.

**Fix.** The constant is `production`, also under `readset dev`, so an app is tested as it is deployed. A stored bundle keeps its constant until the next deploy.

**Test.** `TestDeclarationsOfActions`.
