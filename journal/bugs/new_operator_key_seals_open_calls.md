# A dispatcher who is listed after `replace-key` can't open a call from before it

Found by the tester `standby`, a model. **It is open, and no fix has been tried,** for lack of time.

**How it showed.** A call was saved and its caller's app closed. The operator replaced their key and every dispatcher. The call stayed "saved", and no desk showed it. A caller's app that runs seals it anew, and a dispatcher who was listed before still opens it.

**Cause.** The secrets for calls are a chain from the operator's key, and a plan gives dispatchers only the present chain.

**A fix to try.** Where the old key is still in the folder, the plan could carry the old chain's last secret under the new one. That changes the plan's format. If the old key is lost, only the caller's app or an earlier dispatcher can open the call.

**Test.** The script, which is expected to fail.
