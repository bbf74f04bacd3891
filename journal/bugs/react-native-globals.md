# The client never connected in React Native

- **Cause:** It used `TextDecoder`, `crypto`, `URL.canParse`, `throwIfAborted` and the reason of a signal. The source of React Native 0.86.3 installs none of them, and its `URL` is a set of regular expressions.
- **Fix:** platform.ts has a replacement for each missing global. Server names are normalized without `URL`, and an advertised URL with `@` is ignored, since that `URL` would take its path for the host.
- **Test:** react-native.test.ts runs the bundle in a context with only listed globals, so any other use fails.
