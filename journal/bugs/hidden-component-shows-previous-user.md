# A hidden React component reappeared with the previous user's data

- **Found by:** an independent test of the clients.
- **Symptom:** A component in a hidden `<Activity>` ran its effects with ann's value, seconds after bob had signed in.
- **Cause:** The hook's store kept its closed subscription, and React does not render a component again to reveal it.
- **Fix:** When React unsubscribes, the store returns to its loading state and notifies React. `usePendingMutations` had the same
  mistake.
- **Cost:** A hidden component renders once more, in its loading state.
- **Test:** react.test.ts.
