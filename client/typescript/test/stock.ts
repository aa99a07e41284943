// Uses nothing of our client: only what openapi-typescript makes of the document, with its own fetch client.
import createClient from "openapi-fetch";
import type { components, paths } from "./stock-schema.js";

const api = createClient<paths>({ baseUrl: process.env.EMBERLINE_URLS!.split(",")[0], headers: { Authorization: `Bearer ${process.env.EMBERLINE_TOKEN}` } });

const { data: result, error } = await api.POST("/v1/writes", {
  params: { query: { wait: "committed", timeout: "30s" } },
  body: { id: "stock:1", book: { needs: [{ resource: "T-0", start: "2027-08-03T14:00:00Z", end: "2027-08-03T18:00:00Z", else: [{ resource: "T-15" }] }] } },
});
if (!result) throw new Error(error.detail);
console.log(result.outcome, result.slots[0].resource);

const { data: log } = await api.GET("/v1/log", { params: { query: { after: result.commit! - 1 } } });
console.log("logged", log?.entries[0].write?.book?.needs[0].resource);

const { error: problem } = await api.GET("/v1/bookings/{id}", { params: { path: { id: "nobody:1" } } });
console.log(problem?.status, problem?.field);

// @ts-expect-error A write needs an operation.
const empty: components["schemas"]["Write"] = { id: "stock:2" };
// @ts-expect-error A booking needs its needs.
const needless: components["schemas"]["Write"] = { book: { crew: "Engine 41" } };
