// Delivery photos. A driver calls startUpload, sends the bytes to that URL with PUT, and then calls confirmUpload.

import { action, ApplicationError, internalMutation, query, v, type Auth } from "readset/server";
import { presignUrl } from "./_s3";

const MAX_PHOTO_BYTES = 20 << 20;

async function requireSubject(auth: Auth): Promise<string> {
  const identity = await auth.getUserIdentity();
  if (identity === null) throw new ApplicationError("Sign in first.");
  return identity.subject;
}

/** The key starts with the driver's subject, so nobody can confirm another driver's upload. */
function getKeyPrefix(driver: string): string {
  return `drivers/${driver.replace(/[^a-zA-Z0-9-]/g, (character) => `_${character.charCodeAt(0)}_`)}/`;
}

/** The signature covers the type and the size, so the service refuses any other upload. */
export const startUpload = action({
  args: { byteCount: v.integer() },
  handler: async (ctx, { byteCount }) => {
    const key = `${getKeyPrefix(await requireSubject(ctx.auth))}${crypto.randomUUID()}`;
    if (byteCount < 1 || byteCount > MAX_PHOTO_BYTES) throw new ApplicationError("A photo may have up to 20 MiB.");
    const headers = { "Content-Type": "image/jpeg", "Content-Length": `${byteCount}` };
    return { key, url: await presignUrl("PUT", key, headers) };
  },
});

export const confirmUpload = action({
  args: { load: v.string(), key: v.string() },
  handler: async (ctx, { load, key }) => {
    const driver = await requireSubject(ctx.auth);
    const prefix = getKeyPrefix(driver);
    const isOwnKey = key.startsWith(prefix) && /^[\da-f-]{36}$/.test(key.slice(prefix.length));
    const stored = isOwnKey ? await fetch(await presignUrl("HEAD", key), { method: "HEAD" }) : undefined;
    if (!stored?.ok) throw new ApplicationError("The photo has not been uploaded.");
    const byteCount = Number(stored.headers.get("Content-Length"));
    await ctx.runMutation("photos:add", { load, key, driver, byteCount });
  },
});

export const add = internalMutation({
  args: { load: v.string(), key: v.string(), driver: v.string(), byteCount: v.number() },
  handler: async (ctx, photo) => {
    if ((await ctx.db.get("photos", [photo.load, photo.key])) === null) await ctx.db.insert("photos", photo);
  },
});

/** Every signed-in user sees every photo. Check the caller's company here. */
export const list = query({
  args: { load: v.string() },
  handler: async (ctx, { load }) => {
    await requireSubject(ctx.auth);
    return ctx.db
      .query("photos")
      .withIndex("primary", (q) => q.eq("load", load))
      .collect();
  },
});

/** A URL expires, so it cannot be part of a query's result. */
export const getUrls = action({
  args: { load: v.string() },
  handler: async (ctx, { load }) => {
    const photos: { key: string }[] = await ctx.runQuery("photos:list", { load });
    return Promise.all(photos.map(({ key }) => presignUrl("GET", key)));
  },
});
