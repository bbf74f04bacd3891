import { httpAction, httpRouter } from "readset/server";

const http = httpRouter();

http.route({
  method: "POST",
  path: "/events",
  allowAnonymous: true,
  handler: httpAction(async (ctx, request) => {
    const body = await request.arrayBuffer();
    const secret = new TextEncoder().encode(process.env.WEBHOOK_KEY);
    const key = await crypto.subtle.importKey("raw", secret, { name: "HMAC", hash: "SHA-256" }, false, ["verify"]);
    const signature = Uint8Array.from(atob(request.headers.get("Signature") ?? ""), (byte) => byte.charCodeAt(0));
    if (!(await crypto.subtle.verify("HMAC", key, signature, body))) return new Response(null, { status: 401 });
    const id = request.headers.get("Event-Id")!;
    return Response.json(await ctx.runMutation("app:increment", { id }, { idempotencyKey: id }));
  }),
});

for (const pathPrefix of ["/files/", "/files/old/"]) {
  const handler = httpAction(async (ctx, { url, headers }) => {
    if (url.endsWith("/broken")) throw new Error("private cause");
    const subject = (await ctx.auth.getUserIdentity())?.subject ?? "";
    const text = [pathPrefix, url, subject, headers.get("Authorization") ?? ""].join(",");
    return new Response(text, { status: 201, headers: { "Content-Type": "text/csv" } });
  });
  http.route({ method: "GET", pathPrefix, handler });
}

export default http;
