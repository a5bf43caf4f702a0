// The company's side of the app: it serves the page and the genesis file, pays for each new user's bucket, and stores the
// users' recovery keys. It never sees a recovery phrase, a password or a note.

import { execFile } from "node:child_process";
import { createHash, randomUUID } from "node:crypto";
import { existsSync } from "node:fs";
import { link, mkdir, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { homedir } from "node:os";
import { dirname, extname, join } from "node:path";
import { text } from "node:stream/consumers";
import { parseArgs, promisify } from "node:util";

const MAX_REQUEST_BYTES = 16 << 10;
const CONTENT_TYPES: Record<string, string> = {
  ".css": "text/css",
  ".html": "text/html; charset=utf-8",
  ".js": "text/javascript",
  ".json": "application/json",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
};

interface Reply {
  status: number;
  contentType?: string | undefined;
  body: string | Buffer;
}

const { values: options } = parseArgs({
  options: {
    port: { type: "string", default: "8080" },
    bucketlog: { type: "string", default: "bucketlog" },
    network: { type: "string" },
    relay: { type: "string", multiple: true },
    profile: { type: "string", default: join(homedir(), ".local/share/bucketlog/notes-company") },
  },
});

/** Runs the command line with the company's profile, and returns its JSON result. */
async function runCommand(commandArguments: string[], input = ""): Promise<unknown> {
  const result = promisify(execFile)(options.bucketlog, ["--json", "--profile", options.profile, ...commandArguments]);
  // The command may exit without reading its input, and its exit code then reports the cause.
  result.child.stdin?.on("error", () => undefined).end(input);
  return JSON.parse((await result).stdout);
}

async function selectNetwork(): Promise<{ networkFile: string; relays: string[] }> {
  if (options.network !== undefined) {
    if (options.relay === undefined) {
      throw new Error("--network needs at least one --relay URL");
    }
    return { networkFile: options.network, relays: options.relay };
  }
  const cluster = (await runCommand(["cluster", "up"])) as { network: string; relays: { url: string }[] };
  console.log(`The local cluster runs until \`${options.bucketlog} cluster down\`.`);
  return { networkFile: cluster.network, relays: options.relay ?? cluster.relays.map((relay) => relay.url) };
}

const { networkFile, relays } = await selectNetwork();
const { key: manager } = (await runCommand(["key"])) as { key: string };
const files = new Map<string, string | Buffer>();
files.set("/config.json", JSON.stringify({ genesis: await readFile(networkFile, "utf8"), relays, manager }));
for (const name of await readdir(new URL("public", import.meta.url))) {
  files.set(`/${name}`, await readFile(new URL(`public/${name}`, import.meta.url)));
}
const relayOrigins = relays.map((relay) => new URL(relay).origin).join(" ");
const securityPolicy = `default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' ${relayOrigins}; frame-ancestors 'none'`;

/** A real company checks its own login here, because it pays for each request. This one accepts its own page's. */
async function handlePost(request: IncomingMessage, handleLine: (line: string) => Promise<Reply>): Promise<Reply> {
  const origins = ["localhost", "127.0.0.1"].map((host) => `http://${host}:${request.socket.localPort ?? 0}`);
  if (!origins.includes(request.headers.origin ?? "")) {
    return { status: 403, body: `Origin must be one of ${origins.join(", ")}` };
  }
  const isShort = Number(request.headers["content-length"]) <= MAX_REQUEST_BYTES;
  const line = isShort ? (await text(request)).trim() : "";
  if (!/^\S+$/.test(line)) {
    return { status: 400, body: `the body must be one line of up to ${MAX_REQUEST_BYTES} bytes` };
  }
  return handleLine(line);
}

async function signUpUser(line: string): Promise<Reply> {
  await runCommand(["--network", networkFile, "account", "create-buckets", "-"], line);
  return { status: 200, body: "" };
}

function getRecoveryKeyPath(userName: string): string {
  const name = createHash("sha256").update(userName.trim().normalize("NFKC").toLowerCase()).digest("hex");
  return join(options.profile, "recovery-keys", name);
}

/** Whoever has a recovery key can guess its password offline, so a real company gives it only to its verified user. */
async function loadRecoveryKey(userName: string): Promise<Reply> {
  const path = getRecoveryKeyPath(userName);
  return existsSync(path)
    ? { status: 200, body: await readFile(path) }
    : { status: 404, body: "No user has that name." };
}

/** The first key of a name stays. */
async function storeRecoveryKey(userName: string, key: string): Promise<Reply> {
  if (userName.trim() === "") {
    return { status: 400, body: "A password needs a user name." };
  }
  const path = getRecoveryKeyPath(userName);
  const temporaryPath = `${path}.${randomUUID()}`;
  await mkdir(dirname(path), { recursive: true, mode: 0o700 });
  await writeFile(temporaryPath, key, { flush: true });
  // It fails if the name is taken, which the comparison then shows.
  await link(temporaryPath, path).catch(() => undefined);
  await rm(temporaryPath);
  const isStored = (await readFile(path, "utf8")) === key;
  return isStored ? { status: 200, body: "" } : { status: 409, body: "That user name is taken." };
}

async function handleRequest(request: IncomingMessage): Promise<Reply> {
  const { pathname, searchParams } = new URL(request.url ?? "/", "http://localhost");
  if (request.method === "POST" && pathname === "/sign-up") {
    return handlePost(request, signUpUser);
  }
  if (pathname === "/recovery-key") {
    const userName = searchParams.get("user") ?? "";
    return request.method === "POST"
      ? handlePost(request, (key) => storeRecoveryKey(userName, key))
      : loadRecoveryKey(userName);
  }
  const path = pathname === "/" ? "/index.html" : pathname;
  const body = files.get(path);
  return body === undefined
    ? { status: 404, body: "not found" }
    : { status: 200, contentType: CONTENT_TYPES[extname(path)], body };
}

const server = createServer((request, response) => {
  const reportError = (error: unknown): Reply => {
    console.error(error);
    return { status: 500, body: "the request failed; the server's log has the cause" };
  };
  void handleRequest(request)
    .catch(reportError)
    .then(({ status, contentType = "text/plain; charset=utf-8", body }) => {
      response.writeHead(status, {
        "content-type": contentType,
        "content-security-policy": securityPolicy,
        "x-content-type-options": "nosniff",
      });
      response.end(body);
    });
});
server.listen(Number(options.port), "127.0.0.1", () => {
  console.log(`The notes app is at http://127.0.0.1:${(server.address() as AddressInfo).port}`);
});
