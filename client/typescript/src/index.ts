export { Client, type Config, type Event, type Follow, type Options } from "./client.js";
export { Failure } from "./transport.js";
export type * from "./schema.js";
