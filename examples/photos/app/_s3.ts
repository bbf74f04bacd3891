// Presigned URLs for an S3-compatible service, by AWS Signature Version 4. The bytes never pass through readset.

const encoder = new TextEncoder();

function requireVariable(name: string): string {
  const value = process.env[name];
  if (value === undefined) throw new Error(`run "readset env set ${name}"`);
  return value;
}

function toHex(bytes: ArrayBuffer): string {
  return Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** S3 also escapes the characters that encodeURIComponent leaves. */
function escapeText(text: string): string {
  const escapeCharacter = (character: string) => `%${character.charCodeAt(0).toString(16).toUpperCase()}`;
  return encodeURIComponent(text).replace(/[!'()*]/g, escapeCharacter);
}

async function computeHmac(secret: BufferSource, text: string): Promise<ArrayBuffer> {
  const key = await crypto.subtle.importKey("raw", secret, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return crypto.subtle.sign("HMAC", key, encoder.encode(text));
}

/** Returns a URL that allows one method on one object for 10 minutes. The request must have the `requiredHeaders`. */
export async function presignUrl(
  method: string,
  key: string,
  requiredHeaders: Record<string, string> = {},
): Promise<string> {
  const url = new URL(`${requireVariable("S3_BUCKET_URL")}/${key.split("/").map(escapeText).join("/")}`);
  const time = new Date().toISOString().replace(/[-:]|\.\d+/g, "");
  const scope = [time.slice(0, 8), requireVariable("S3_REGION"), "s3", "aws4_request"];
  const headers = [...new Headers({ ...requiredHeaders, host: url.host })]; // sorted, and in lower case
  const headerNames = headers.map(([name]) => name).join(";");
  const parameters = {
    "X-Amz-Algorithm": "AWS4-HMAC-SHA256",
    "X-Amz-Credential": [requireVariable("S3_ACCESS_KEY"), ...scope].join("/"),
    "X-Amz-Date": time,
    "X-Amz-Expires": "600",
    "X-Amz-SignedHeaders": headerNames,
  };
  const query = Object.entries(parameters)
    .map(([name, value]) => `${name}=${escapeText(value)}`)
    .join("&");
  const headerLines = headers.map(([name, value]) => `${name}:${value}\n`).join("");
  const request = [method, url.pathname, query, headerLines, headerNames, "UNSIGNED-PAYLOAD"].join("\n");
  const requestHash = toHex(await crypto.subtle.digest("SHA-256", encoder.encode(request)));

  let signingKey: BufferSource = encoder.encode(`AWS4${requireVariable("S3_SECRET_KEY")}`);
  for (const part of scope) signingKey = await computeHmac(signingKey, part);
  const signedText = [parameters["X-Amz-Algorithm"], time, scope.join("/"), requestHash].join("\n");
  return `${url.origin}${url.pathname}?${query}&X-Amz-Signature=${toHex(await computeHmac(signingKey, signedText))}`;
}
