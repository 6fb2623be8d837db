//! Visits the expressions of a parsed template. minijinja has no visitor of its own.

use minijinja::machinery::ast::{CallArg, Expr, Stmt};

/// Calls `visit` on every expression in `statement`, before those inside it. It is also told whether
/// that expression is what a call calls.
pub(super) fn walk<'a>(statement: &Stmt<'a>, visit: &mut impl FnMut(&Expr<'a>, bool)) {
    let (expressions, bodies): (Vec<&Expr>, [&[Stmt]; 2]) = match statement {
        Stmt::Template(it) => (Vec::new(), [&it.children, &[]]),
        Stmt::EmitExpr(it) => (vec![&it.expr], [&[], &[]]),
        Stmt::ForLoop(it) => {
            (it.filter_expr.iter().chain([&it.iter]).collect(), [&it.body, &it.else_body])
        }
        Stmt::IfCond(it) => (vec![&it.expr], [&it.true_body, &it.false_body]),
        Stmt::WithBlock(it) => (it.assignments.iter().map(|it| &it.1).collect(), [&it.body, &[]]),
        Stmt::Set(it) => (vec![&it.expr], [&[], &[]]),
        Stmt::SetBlock(it) => (Vec::new(), [&it.body, &[]]),
        Stmt::AutoEscape(it) => (Vec::new(), [&it.body, &[]]),
        Stmt::FilterBlock(it) => (Vec::new(), [&it.body, &[]]),
        Stmt::Block(it) => (Vec::new(), [&it.body, &[]]),
        Stmt::Macro(it) => (it.defaults.iter().collect(), [&it.body, &[]]),
        Stmt::CallBlock(it) => (values(&it.call.args).collect(), [&it.macro_decl.body, &[]]),
        _ => return,
    };
    let mut pending = Vec::from_iter(expressions.into_iter().map(|it| (it, false)));
    while let Some((expression, is_called)) = pending.pop() {
        visit(expression, is_called);
        if let Expr::Call(call) = expression {
            pending.push((&call.expr, true));
        }
        pending.extend(operands(expression).into_iter().map(|it| (it, false)));
    }
    bodies.into_iter().flatten().for_each(|inner| walk(inner, visit));
}

fn operands<'t, 'a>(expression: &'t Expr<'a>) -> Vec<&'t Expr<'a>> {
    match expression {
        Expr::Var(_) | Expr::Const(_) => Vec::new(),
        Expr::Slice(it) => {
            [&it.start, &it.stop, &it.step].into_iter().flatten().chain([&it.expr]).collect()
        }
        Expr::UnaryOp(it) => vec![&it.expr],
        Expr::BinOp(it) => vec![&it.left, &it.right],
        Expr::Compare(it) => it.ops.iter().map(|it| &it.expr).chain([&it.expr]).collect(),
        Expr::IfExpr(it) => it.false_expr.iter().chain([&it.test_expr, &it.true_expr]).collect(),
        Expr::Filter(it) => values(&it.args).chain(&it.expr).collect(),
        Expr::Test(it) => values(&it.args).chain([&it.expr]).collect(),
        Expr::GetAttr(it) => vec![&it.expr],
        Expr::GetItem(it) => vec![&it.expr, &it.subscript_expr],
        Expr::Call(it) => values(&it.args).collect(),
        Expr::List(it) => it.items.iter().collect(),
        Expr::Tuple(it) => it.items.iter().collect(),
        Expr::Map(it) => it.keys.iter().chain(&it.values).collect(),
    }
}

fn values<'t, 'a>(arguments: &'t [CallArg<'a>]) -> impl Iterator<Item = &'t Expr<'a>> {
    arguments.iter().map(|argument| match argument {
        CallArg::Pos(it) | CallArg::Kwarg(_, it) => it,
        CallArg::PosSplat(it) | CallArg::KwargSplat(it) => it,
    })
}
