//! The templates of `line_format` and `label_format`: a part of Go's `text/template`.
//!
//! It has fields, variables, pipes, `if`, and the functions of [`functions`]. All else is refused by name.

mod functions;

use std::{borrow::Cow, collections::BTreeSet};

use stratum_extract::RegexBudget;

use self::functions::{Function, Value};
use crate::{
    entry::Entry,
    error::{Allowance, Check, Error, Result, unsupported},
    values::quoted,
};

/// Of parentheses, pipes and conditions together.
const DEPTH_MAX: usize = 32;

#[derive(Debug)]
pub(crate) struct Template {
    nodes: Vec<Node>,
    variables: usize,
    /// The labels that it reads.
    pub fields: BTreeSet<String>,
    pub reads_line: bool,
}

#[derive(Debug)]
enum Node {
    Print(Expression),
    Declare(usize, Expression),
    If(Expression, Vec<Node>, Vec<Node>),
}

#[derive(Debug)]
enum Expression {
    Text(String),
    Field(String),
    Line,
    Variable(usize),
    Call(Function, Vec<Expression>),
}

/// What ends a list of nodes.
#[derive(PartialEq)]
enum End {
    OfTemplate,
    /// The rest of its action is still to be read.
    Else,
    OfIf,
}

struct Parser<'a> {
    rest: &'a str,
    regexes: &'a RegexBudget,
    /// Those in scope, with their numbers.
    variables: Vec<(&'a str, usize)>,
    template: Template,
}

impl Template {
    pub fn new(source: &str, regexes: &RegexBudget) -> Result<Self> {
        let mut parser = Parser {
            rest: source,
            regexes,
            variables: Vec::new(),
            template: Self {
                nodes: Vec::new(),
                variables: 0,
                fields: BTreeSet::new(),
                reads_line: false,
            },
        };
        match parser.nodes(0)? {
            (nodes, End::OfTemplate) => Ok(Self {
                nodes,
                ..parser.template
            }),
            _ => Err(Error::invalid(
                "a template has `else` or `end` without `if`",
            )),
        }
    }

    pub fn render(&self, entry: &Entry, allowance: &mut Allowance, check: Check) -> Result<String> {
        let mut renderer = Renderer {
            entry,
            variables: vec![Value::Truth(false); self.variables],
            allowance,
            check,
            text: String::new(),
        };
        renderer.write(&self.nodes)?;
        Ok(renderer.text)
    }
}

impl<'a> Parser<'a> {
    fn nodes(&mut self, depth: usize) -> Result<(Vec<Node>, End)> {
        let (mut nodes, outer) = (Vec::new(), self.variables.len());
        let end = loop {
            let Some((mut text, action)) = self.rest.split_once("{{") else {
                nodes.push(Node::Print(Expression::Text(self.rest.into())));
                break End::OfTemplate;
            };
            self.rest = action;
            if let Some(after) = action.strip_prefix('-')
                && after.starts_with(is_space)
            {
                (text, self.rest) = (text.trim_end_matches(is_space), after);
            }
            nodes.push(Node::Print(Expression::Text(text.into())));
            if self.accept_word("else") {
                break End::Else;
            } else if self.accept_word("end") {
                self.close()?;
                break End::OfIf;
            } else if self.accept_word("if") {
                nodes.push(self.condition(depth + 1)?);
            } else {
                nodes.push(self.action(depth)?);
            }
        };
        self.variables.truncate(outer);
        Ok((nodes, end))
    }

    /// From after an `if` to its `end`.
    fn condition(&mut self, depth: usize) -> Result<Node> {
        let test = self.pipeline(depth)?;
        self.close()?;
        let (then, end) = self.nodes(depth)?;
        let (otherwise, end) = match end {
            End::Else if self.accept_word("if") => (vec![self.condition(depth + 1)?], End::OfIf),
            End::Else => self.close().and_then(|()| self.nodes(depth))?,
            end => (Vec::new(), end),
        };
        match end {
            End::OfIf => Ok(Node::If(test, then, otherwise)),
            _ => Err(Error::invalid("a template has `if` without `end`")),
        }
    }

    fn action(&mut self, depth: usize) -> Result<Node> {
        let start = self.rest;
        let declared = (self.accept("$").then(|| self.word())).filter(|_| self.accept(":="));
        if declared.is_none() {
            self.rest = start;
        }
        let value = self.pipeline(depth)?;
        self.close()?;
        let Some(name) = declared else {
            return Ok(Node::Print(value));
        };
        let number = self.template.variables;
        self.template.variables += 1;
        self.variables.push((name, number));
        Ok(Node::Declare(number, value))
    }

    fn pipeline(&mut self, mut depth: usize) -> Result<Expression> {
        let mut piped = None;
        loop {
            if depth > DEPTH_MAX {
                return Err(Error::invalid("a template nests over 32 deep"));
            }
            let command = self.command(piped, depth)?;
            if !self.accept("|") {
                return Ok(command);
            }
            (piped, depth) = (Some(command), depth + 1);
        }
    }

    /// What is `piped` into a function is its last argument.
    fn command(&mut self, piped: Option<Expression>, depth: usize) -> Result<Expression> {
        self.skip_space();
        if !self.rest.starts_with(char::is_alphabetic) && piped.is_none() {
            return self.operand(depth);
        }
        let (name, mut arguments) = (self.word(), Vec::new());
        let arity = Function::arity(name)?;
        self.skip_space();
        while !self.rest.starts_with(['|', ')', '}']) && !self.rest.starts_with("-}}") {
            arguments.push(self.operand(depth)?);
            self.skip_space();
        }
        arguments.extend(piped);
        if !arity.contains(&arguments.len()) {
            let message =
                format!("the template function `{name}` has too few or too many arguments");
            return Err(Error::Invalid(message));
        }
        let first = match &arguments[0] {
            Expression::Text(text) => Some(text.as_str()),
            _ => None,
        };
        let function = Function::new(name, first, arguments.len(), self.regexes)?;
        Ok(Expression::Call(function, arguments))
    }

    fn operand(&mut self, depth: usize) -> Result<Expression> {
        let operand = if let Some((text, rest)) = quoted(self.rest) {
            self.rest = rest;
            Expression::Text(text)
        } else if self.accept("(") {
            let inner = self.pipeline(depth + 1)?;
            (self.accept(")").then_some(inner)).ok_or_else(|| self.unknown())?
        } else if self.accept(".") || self.accept("$.") {
            if !(self.rest).starts_with(|it: char| it.is_alphabetic() || it == '_') {
                return Err(unsupported("`.` without a label's name, in a template,"));
            }
            let name = self.word().to_owned();
            self.template.fields.insert(name.clone());
            Expression::Field(name)
        } else if self.accept("$") {
            let name = self.word();
            let known = self.variables.iter().rfind(|it| it.0 == name);
            let undefined = || Error::Invalid(format!("a template has no variable ${name}"));
            Expression::Variable(known.ok_or_else(undefined)?.1)
        } else if self.accept_word("__line__") {
            self.template.reads_line = true;
            Expression::Line
        } else {
            return Err(self.unknown());
        };
        match (self.rest).starts_with(|it| is_space(it) || matches!(it, '|' | ')' | '}')) {
            true => Ok(operand),
            false => Err(self.unknown()),
        }
    }

    fn close(&mut self) -> Result<()> {
        if self.accept("-}}") {
            self.skip_space();
        } else if !self.accept("}}") {
            return Err(self.unknown());
        }
        Ok(())
    }

    fn unknown(&self) -> Error {
        match self.rest.split(is_space).next().unwrap_or_default() {
            "" => Error::invalid("a template's action is not closed"),
            word => unsupported(format!("`{word:.40}` at that place in a template")),
        }
    }

    fn skip_space(&mut self) {
        self.rest = self.rest.trim_start_matches(is_space);
    }

    fn accept(&mut self, symbol: &str) -> bool {
        self.skip_space();
        let after = self.rest.strip_prefix(symbol);
        after.map(|it| self.rest = it).is_some()
    }

    fn accept_word(&mut self, word: &str) -> bool {
        self.skip_space();
        let start = self.rest;
        let is_next = self.word() == word;
        if !is_next {
            self.rest = start;
        }
        is_next
    }

    fn word(&mut self) -> &'a str {
        let end = (self.rest).find(|it: char| !it.is_alphanumeric() && it != '_');
        let word;
        (word, self.rest) = self.rest.split_at(end.unwrap_or(self.rest.len()));
        word
    }
}

fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t' | '\r' | '\n')
}

struct Renderer<'a> {
    entry: &'a Entry<'a>,
    variables: Vec<Value<'a>>,
    allowance: &'a mut Allowance,
    check: Check<'a>,
    text: String,
}

impl<'a> Renderer<'a> {
    fn write(&mut self, nodes: &'a [Node]) -> Result<()> {
        for node in nodes {
            match node {
                Node::Print(value) => {
                    let value = self.value(value)?;
                    self.text += value.printed();
                }
                Node::Declare(number, value) => self.variables[*number] = self.value(value)?,
                Node::If(test, then, otherwise) => {
                    let holds = self.value(test)?.holds();
                    self.write(if holds { then } else { otherwise })?;
                }
            }
        }
        Ok(())
    }

    fn value(&mut self, expression: &'a Expression) -> Result<Value<'a>> {
        let text = |text: &'a str| Value::Text(Cow::Borrowed(text));
        let value = match expression {
            Expression::Text(constant) => text(constant),
            Expression::Field(name) => text(self.entry.get(name).unwrap_or_default()),
            Expression::Line => text(&self.entry.line),
            Expression::Variable(number) => self.variables[*number].clone(),
            Expression::Call(function, arguments) => {
                let values = arguments.iter().map(|it| self.value(it));
                let values = values.collect::<Result<_>>()?;
                function.call(values, self.allowance, self.check)?
            }
        };
        self.allowance.spend(value.printed().len())?;
        Ok(value)
    }
}
