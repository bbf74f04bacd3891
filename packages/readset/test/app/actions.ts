import { action, ApplicationError, v } from "readset/server";

export const relay = action({
  args: { url: v.string() },
  handler: async (ctx, { url }) => {
    const body = (await ctx.auth.getUserIdentity())?.subject ?? "anonymous";
    const response = await fetch(url, { method: "POST", body });
    if (!response.ok) throw new ApplicationError("refused", { status: response.status });
    return response.text();
  },
});
