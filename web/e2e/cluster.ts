// Two real nodes on the lab's stand-in for S3. Records go to one, and the browser talks to the other.

import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify, stripVTControlCharacters } from "node:util";

export const BINARIES =
  process.env.STRATUM_BINARIES ?? fileURLToPath(new URL("../../target/release/", import.meta.url));
const ANY_PORT = "127.0.0.1:0";

export class Cluster {
  protected readonly children: ChildProcess[] = [];
  private readonly folders: string[] = [];
  private variables: Record<string, string> = {};
  ingestUrl = "";
  pageUrl = "";

  constructor(private readonly flags: string[]) {}

  async start() {
    const banner = await this.run("stratum-lab", ["s3", "--fast", "--listen", ANY_PORT], {}, /AWS_REGION=.*\n/);
    this.variables = Object.fromEntries(
      [...banner.matchAll(/export (\w+)=(.*)/g)].map(([, name, value]) => [name, value]),
    );
    this.ingestUrl = await this.node("s3://page/test");
    this.pageUrl = await this.node("s3://page/test");
  }

  async stop() {
    const alive = this.children.filter((child) => child.exitCode === null && child.kill("SIGKILL"));
    await Promise.all(alive.map((child) => once(child, "exit")));
    await Promise.all(this.folders.map((it) => rm(it, { recursive: true })));
  }

  /** It is deleted once the nodes have stopped. */
  async newFolder() {
    const folder = await mkdtemp(join(tmpdir(), "stratum-store-"));
    this.folders.push(folder);
    return folder;
  }

  /** As an OTLP client does: the same bytes again until they are acknowledged. */
  async send(path: "/v1/logs" | "/v1/traces", request: object, key?: string) {
    const headers = { "content-type": "application/json", ...(key && { authorization: `Bearer ${key}` }) };
    const init = { method: "POST", headers, body: JSON.stringify(request) };
    for (;;) {
      const response = await fetch(this.ingestUrl + path, init).catch(() => new Response(null, { status: 503 }));
      const reply = await response.text();
      if (response.ok && !reply.includes("rejected")) return;
      if (![429, 503].includes(response.status)) throw new Error(`${path}: ${response.status} ${reply}`);
      await sleep(1000);
    }
  }

  /** Saves a document at a path such as `alerts/Errors`. */
  async save(path: string, document: object) {
    const init = { method: "PUT", body: JSON.stringify(document) };
    const response = await fetch(`${this.pageUrl}/api/v1/saved/${path}`, init);
    if (!response.ok) throw new Error(`${path}: ${await response.text()}`);
  }

  /** Backs the store up, and gives the URL of a node with these roles on that backup. With all, it restores that. */
  async onBackup(roles: "all" | "query", backup = `s3://page/backup-${roles}`): Promise<string> {
    const flags = ["backup", "--store", "s3://page/test", "--to", backup];
    await promisify(execFile)(`${BINARIES}stratum`, flags, { env: this.variables });
    return this.node(backup, roles);
  }

  private async node(store: string, roles = "all"): Promise<string> {
    const flags = ["--store", store, "--role", roles, "--memory", "2GiB", "--cache-size", "256MiB"];
    const ports = ["--http", ANY_PORT, "--grpc", ANY_PORT, "--peer", ANY_PORT];
    const log = await this.run("stratum", ["serve", ...flags, ...ports, ...this.flags], this.variables, /http=\S+ /);
    const url = `http://${/http=(\S+)/.exec(log)![1]}`;
    while (!(await fetch(`${url}/ready`)).ok) await sleep(100);
    return url;
  }

  /** Starts a program, and gives its output once that matches `awaited`. */
  protected run(program: string, args: string[], variables: Record<string, string>, awaited: RegExp) {
    const child = spawn(BINARIES + program, args, { env: variables });
    this.children.push(child);
    return new Promise<string>((resolve, reject) => {
      let output = "";
      const read = (chunk: Buffer) => {
        output = (output + stripVTControlCharacters(chunk.toString())).slice(-10_000);
        if (awaited.test(output)) resolve(output);
      };
      child.stdout.on("data", read);
      child.stderr.on("data", read);
      child.on("error", () => reject(new Error(`${program} cannot be started: run make build`)));
      child.on("exit", () => reject(new Error(`${program} ended:\n${output}`)));
    });
  }
}

/** `make demo`, with two hours of history. */
export class Demo extends Cluster {
  /** Of the link that it prints. */
  startPath = "";

  override async start() {
    const flags = ["demo", "--nodes", "1", "--records", "150k", "--any-ports", "--duration", "30m"];
    const link = /(http:\S+?)(\/logs\?\S+)\s/;
    [, this.pageUrl = "", this.startPath = ""] = link.exec(await this.run("stratum-lab", flags, {}, link))!;
  }

  /** Gently, so that it stops its node and deletes its data. */
  override async stop() {
    await Promise.all(this.children.filter((child) => child.kill("SIGTERM")).map((child) => once(child, "exit")));
  }
}
