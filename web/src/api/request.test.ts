import { expect, test, vi } from "vitest";
import { requestJson } from "./request";

vi.mock("../store", () => ({ createStore: () => ({ get: () => "" }), createSavedStore: () => ({ get: () => "" }) }));

function ask(...chunks: string[]) {
  const body = new ReadableStream({
    start(stream) {
      chunks.forEach((chunk) => stream.enqueue(new TextEncoder().encode(chunk)));
      stream.close();
    },
  });
  vi.stubGlobal("fetch", async () => new Response(body, { headers: { "content-type": "application/x-ndjson" } }));
  const previews: unknown[] = [];
  return { previews, answer: requestJson("/", new AbortController().signal, {}, (it) => previews.push(it)) };
}

test("lines are previews until the last, wherever the chunks end", async () => {
  const { previews, answer } = ask('{"progress":0.', '5}\n{"progress":1}\n');
  expect([await answer, previews]).toEqual([{ progress: 1 }, [{ progress: 0.5 }]]);
});

test("a stream that does not end in the exact answer has failed", async () => {
  await expect(ask('{"progress":0.5}\n{"progr').answer).rejects.toMatchObject({ status: 0, retryable: true });
  await expect(ask('{"progress":0.5}\n{"error":"slow","status":504}\n').answer).rejects.toMatchObject({ status: 504 });
});
