import { defineConfig } from "vitest/config";

const MINUTE_MS = 60_000;

export default defineConfig({
  // One flat folder, which `crates/ui` embeds. Nothing is inlined, because the web UI's policy forbids `data:`.
  build: {
    outDir: "dist/ui",
    assetsDir: "",
    assetsInlineLimit: 0,
    // Libraries' "use client" marks mean nothing in a page that is all client.
    rolldownOptions: { checks: { moduleLevelDirective: false } },
  },
  experimental: { renderBuiltUrl: (file) => `/assets/${file}` },
  server: { proxy: { "/api": process.env.STRATUM_URL ?? "http://127.0.0.1:4318" } },
  test: {
    projects: [
      { test: { name: "unit", include: ["src/**/*.test.ts"], testTimeout: MINUTE_MS } },
      {
        // Every wait is for a condition, so generous limits cost nothing unless the test fails.
        test: {
          name: "browser",
          include: ["e2e/*.test.ts"],
          testTimeout: 10 * MINUTE_MS,
          hookTimeout: 10 * MINUTE_MS,
          expect: { poll: { timeout: 2 * MINUTE_MS, interval: 100 } },
        },
      },
    ],
  },
});
