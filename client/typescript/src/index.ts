export { Client, type Config, type Event, type Filter, type Follow, type Options, type Tally } from "./client.js";
export { Failure } from "./transport.js";
export type * from "./schema.js";
