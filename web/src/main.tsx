import "uplot/dist/uPlot.min.css";
import "./ui/theme.css";
import "./ui/controls.css";
import { QueryClient, QueryClientProvider } from "@tanstack/react-query";
import { StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { isWorthRetrying } from "./api/refreshing";
import { App } from "./shell/App";

const client = new QueryClient({
  defaultOptions: {
    queries: {
      // An answer never changes under its reader, and is dropped (or its request cancelled) when nothing shows it.
      staleTime: Infinity,
      gcTime: 0,
      structuralSharing: false,
      // The server may well be reachable when the internet is not.
      networkMode: "always",
      retry: isWorthRetrying,
    },
  },
});

createRoot(document.getElementById("root")!).render(
  <StrictMode>
    <QueryClientProvider client={client}>
      <App />
    </QueryClientProvider>
  </StrictMode>,
);
