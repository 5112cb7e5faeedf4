import { FluentResource } from "@fluent/bundle";
import { Message, parse, type VariableReference, Visitor } from "@fluent/syntax";
import { expect, test } from "@playwright/test";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import typescript from "typescript";

const SOURCE_DIRECTORY = join(import.meta.dirname, "../src");

class VariableCollector extends Visitor {
  readonly names = new Set<string>();

  visitVariableReference(node: VariableReference) {
    this.names.add(node.id.name);
  }
}

function formatSignature(id: string, variables: Iterable<string>) {
  return `${id}(${[...variables].sort()})`;
}

function readSignatures(language: string) {
  const text = readFileSync(join(import.meta.dirname, `../../locales/app/${language}.ftl`), "utf8");
  const messages = parse(text, {}).body.filter((entry) => entry instanceof Message);
  // The app's parser skips what it cannot read.
  expect(new FluentResource(text).body).toHaveLength(messages.length);
  return messages
    .map((message) => {
      const collector = new VariableCollector();
      collector.visit(message);
      return formatSignature(message.id.name, collector.names);
    })
    .sort();
}

function listCalledSignatures() {
  const signatures = new Set([formatSignature("language-name", [])]);
  const visitNode = (node: typescript.Node) => {
    if (typescript.isCallExpression(node) && node.expression.getText() === "translate") {
      const [id, variables] = node.arguments as unknown as [
        typescript.StringLiteral,
        typescript.ObjectLiteralExpression?,
      ];
      signatures.add(formatSignature(id.text, variables?.properties.map(({ name }) => name!.getText()) ?? []));
    }
    node.forEachChild(visitNode);
  };
  for (const name of readdirSync(SOURCE_DIRECTORY, { recursive: true, encoding: "utf8" })) {
    if (!/\.tsx?$/.test(name)) continue;
    const source = readFileSync(join(SOURCE_DIRECTORY, name), "utf8");
    visitNode(typescript.createSourceFile(name, source, typescript.ScriptTarget.Latest, true));
  }
  return [...signatures].sort();
}

for (const language of ["en", "de", "fr", "it"]) {
  test(`${language}.ftl has exactly the messages and variables that the app uses`, () => {
    expect(readSignatures(language)).toEqual(listCalledSignatures());
  });
}
