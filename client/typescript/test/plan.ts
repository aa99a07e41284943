// A plan takes its second alternative, since the condition of the first is false.
import { Client, type Step } from "emberline";

const client = new Client({ urls: process.env.EMBERLINE_URLS!.split(","), token: process.env.EMBERLINE_TOKEN! });
const book = (id: string, resource: string): Step => ({ id, book: { needs: [{ resource, start: "2099-08-03T14:00:00Z", end: "2099-08-03T18:00:00Z" }] } });

const result = await client.submit({ plan: [{ if: "stands('h:1')", do: [book("a:1", "T-14")] }, { do: [book("a:2", "T-15")] }] }, { wait: "committed" });
console.log(result.outcome, result.alternative, result.steps![0].slots[0].resource);
console.log((await client.result("a:1")).cause);
for await (const entry of client.log({ after: result.commit! - 1 })) console.log("keep", entry.write?.keep);
